"""Starts real jobs and injects faults from outside."""
