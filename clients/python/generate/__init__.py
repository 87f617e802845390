"""Generates the types and calls of the API, and the blocking client."""
