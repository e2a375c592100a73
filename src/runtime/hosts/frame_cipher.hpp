#pragma once

#include "runtime/network/cipher.hpp"

namespace skylease::runtime {

inline constexpr std::size_t max_frame_bytes = 2 << 20;

/// Encrypts the frames of one connection, whose ends take turns. Each frame's key depends on all
/// earlier frames, so none can be reordered, omitted or reflected, and a frame that follows one of
/// the receiver's cannot be replayed.
class FrameCipher {
 public:
  explicit FrameCipher(const Key& key) : key_(key) {}

  std::string seal_frame(std::string frame) {
    cipher_.seal_message(key_, frame, 0);
    advance_key(frame);
    return frame;
  }

  /// Returns nothing, without an effect, unless `sealed` is the authentic next frame. The result is
  /// valid until the next call.
  std::optional<std::string_view> open_frame(std::string_view sealed) {
    const std::optional<std::string_view> frame = cipher_.open_message(key_, sealed, 0);
    if (frame) advance_key(sealed);
    return frame;
  }

 private:
  void advance_key(std::string_view sealed) {
    key_ = derive_key(key_, sealed.substr(sealed.size() - trailer_bytes));
  }

  Key key_;
  Cipher cipher_;
};

}  // namespace skylease::runtime
