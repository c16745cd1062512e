# One model of a device, and one fair queue
