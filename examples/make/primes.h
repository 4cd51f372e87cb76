int count_primes(int below);
