# Read after a Makefile, this runs each of its lines as a task, in that Makefile's own shell.
ifdef ALLOT_MAKEFILES
# allot is asking for the rules, to find the targets that an interrupted line makes together.
$(foreach name,$(ALLOT_MAKEFILES),$(if $(filter $(name),$(MAKEFILE_LIST)),,$(eval include $(name))))
SHELL := true
else
export ALLOT_MAKE_QUERY := MAKELEVEL=$(MAKELEVEL) $(MAKE) -pq -f $(lastword $(MAKEFILE_LIST)) \
  ALLOT_MAKEFILES="$(MAKEFILE_LIST)" MAKECMDGOALS="$(MAKECMDGOALS)" --
# First allot ends any task that an earlier make lost sight of, and sets its targets aside.
ifneq ($(wildcard .allot-unfinished-*),)
ifneq ($(shell ALLOT_MAKE_TARGET= $(SUBMIT) echo done </dev/null),done)
$(error A task of an earlier make may have left a half-made target)
endif
endif
# Make also runs $(shell ...) through SHELL, and ignores its failure. By the pid, allot tells
# those calls from lines, and runs them here.
SHELL := env ALLOT_MAKE_PID=$(shell exec sh -c 'echo $$PPID') $(SUBMIT) $(SHELL)
# With this, an interrupted make cancels its tasks, and leaves no half-made target.
export ALLOT_MAKE_TARGET = $@
endif
