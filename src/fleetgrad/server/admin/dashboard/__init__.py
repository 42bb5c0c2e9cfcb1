"""The dashboard: a static page, and the local proxy that fetches its data as an administrator."""
