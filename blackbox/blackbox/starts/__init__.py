"""Start waits on a full pool, timed by one clock until each command says that it runs."""
