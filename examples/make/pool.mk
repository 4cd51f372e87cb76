# Read after a Makefile, this runs each of its lines as a task, in that Makefile's own shell.
# First allot ends any task that an earlier make lost sight of, and sets its target aside.
ifneq ($(wildcard .allot-unfinished-*),)
ifneq ($(shell ALLOT_MAKE_TARGET= $(SUBMIT) echo done </dev/null),done)
$(error A task of an earlier make may have left a half-made target)
endif
endif
SHELL := $(SUBMIT) $(SHELL)
# With this, an interrupted make cancels its tasks, and leaves no half-made target.
export ALLOT_MAKE_TARGET = $@
