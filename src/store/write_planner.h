#pragma once

#include "store/relocation_planner.h"

// Turns the writes of Store into journal records. Each Plan function takes a mutation that has its handle,
// range and traffic class, records its intent, and adds its entries.
namespace sidewinder {

// How many extents PlanWrite would allocate.
uint32_t CountMissingExtents(const StoreState& state, LayerNumber layer_number, ByteRange range);

// Allocates the extents, and chooses for each part between the journal, a direct write and a relocation.
void PlanWrite(StoreState& state, RelocationPlanner& relocations, const Buffer& data, uint64_t host_sequence,
               bool allows_direct_writes, Mutation& mutation);

// How many extents PlanWriteZeroes would allocate in `layer`.
uint32_t CountMissingDiscardExtents(const StoreState& state, const Layer& layer, ByteRange range);

void PlanWriteZeroes(StoreState& state, RelocationPlanner& relocations, uint64_t host_sequence,
                     Mutation& mutation);

}  // namespace sidewinder
