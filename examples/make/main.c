#include <stdio.h>

#include "primes.h"

int main(void) {
  printf("%d primes below 100,000\n", count_primes(100000));
  return 0;
}
