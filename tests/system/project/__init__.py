"""The layout of the code, and the tools of the tests."""
