"""Live tiering on hosts that each have their own link, device and cores."""
