"""The Cinder volume driver for Sidewinder. See docs/openstack.md."""
