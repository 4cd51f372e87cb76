# An ordinary Makefile: nothing in it knows of allot.
OBJECTS = main.o primes.o

primes: $(OBJECTS)
	$(CC) -o $@ $(OBJECTS)

$(OBJECTS): primes.h
