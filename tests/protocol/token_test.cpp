#include "protocol/token.hpp"

#include <gtest/gtest.h>

namespace skylease {
namespace {

constexpr TokenKey key{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

AdmissionToken make_token() { return sign_token(key, {UserId{7}, 3, 2'000'000, 40, 18'040, 1}); }

TEST(Token, TagIsSipHashOfTheLittleEndianFields) {
  EXPECT_EQ(make_token().tag, 0xeb91cb045f64a952U);
}

TEST(Token, IsValidOnlyUnderItsKeyAndBeforeItsExpiry) {
  EXPECT_TRUE(is_token_valid(key, make_token(), -5));
  EXPECT_TRUE(is_token_valid(key, make_token(), 18'039));
  EXPECT_FALSE(is_token_valid(key, make_token(), 18'040));
  EXPECT_FALSE(is_token_valid(TokenKey{}, make_token(), 0));
}

TEST(Token, ChangeOfAnyValueInvalidatesIt) {
  using Codec = RowCodec<AdmissionToken>;
  const Codec::Values values = Codec::encode_row(make_token());
  EXPECT_EQ(Codec::decode_row(values), make_token());
  for (std::size_t index = 0; index < values.size(); ++index) {
    Codec::Values changed_values = values;
    ++changed_values[index];
    EXPECT_FALSE(is_token_valid(key, Codec::decode_row(changed_values).value(), 0)) << index;
  }
}

}  // namespace
}  // namespace skylease
