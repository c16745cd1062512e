"""The Nova compute driver for Sidewinder, installed as nova.virt.sidewinder. See docs/openstack.md."""
