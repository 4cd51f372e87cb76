# Read after a Makefile, this runs each of its lines as a task, in that Makefile's own shell.
SHELL := $(SUBMIT) $(SHELL)
