"""Where the time of live tiering goes on separate hosts, beside the limits of their hardware."""
