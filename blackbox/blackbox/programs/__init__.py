"""Programs that run inside tasks. Each is sent as text, so it imports none of the checker."""
