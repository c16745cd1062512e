# Four rules for ejection

See [overload](../docs/overload.md).
