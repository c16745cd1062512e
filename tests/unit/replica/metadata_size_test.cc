#include <gtest/gtest.h>

#include "replica/local_replica.h"

namespace sidewinder {
namespace {

using google::protobuf::FieldDescriptor;

// An upper bound, if each repeated field has one element per replica and each string is a hole bitmap or a
// digest of that size. It covers new fields without a change to this test.
size_t GetMaxEncodedSize(const google::protobuf::Descriptor& message) {
  constexpr size_t kMaxTagSize = 2;
  constexpr size_t kMaxLengthPrefixSize = 2;
  constexpr size_t kMaxVarintSize = 10;
  size_t total_size = 0;
  for (int index = 0; index < message.field_count(); ++index) {
    const FieldDescriptor& field = *message.field(index);
    size_t value_size = kMaxVarintSize;
    if (field.cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      value_size = kMaxLengthPrefixSize + GetMaxEncodedSize(*field.message_type());
    } else if (field.cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      value_size = kMaxLengthPrefixSize + sizeof(HoleBitmap);
    }
    total_size += (kMaxTagSize + value_size) * (field.is_repeated() ? kMaxReplicaCount : 1);
  }
  return total_size;
}

TEST(MetadataSizeTest, LargestReplicaMetadataFitsInTheStore) {
  EXPECT_LE(GetMaxEncodedSize(*pb::ReplicaMetadata::descriptor()) + LocalReplica::kMaxLabelSize,
            Store::kMaxMetadataSize);
}

}  // namespace
}  // namespace sidewinder
