#include "primes.h"

static int is_prime(int n) {
  for (int divisor = 2; divisor * divisor <= n; divisor++) {
    if (n % divisor == 0) {
      return 0;
    }
  }
  return 1;
}

int count_primes(int below) {
  int count = 0;
  for (int n = 2; n < below; n++) {
    count += is_prime(n);
  }
  return count;
}
