"""Takes 15 s alone, in 1,500 rounds of 9 ms of sleep and 1 ms of computing."""

import time

if __name__ == "__main__":
    for _ in range(1500):
        time.sleep(0.009)
        until = time.process_time() + 0.001
        while time.process_time() < until:
            pass
