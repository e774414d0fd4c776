"""Measures what a migration costs jobs; docs/performance.md describes the method."""
