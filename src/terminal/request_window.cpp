#include "terminal/request_window.hpp"

#include <algorithm>
#include <cmath>

namespace skylease::terminal {
namespace {

/// A closed window needs a few epochs without overload before it admits again.
constexpr double min_size = 0.5;
/// Per epoch of overload. The window is closed meanwhile, so this need not stop the requests. A
/// faster decrease would let the noise of a busy machine keep the window near 0.
constexpr double shrink_factor = 0.85;
/// Up to this size the window grows with time, because it has too few decisions.
constexpr double max_probing_size = 64;
/// Without overload, each decision adds this many slots.
constexpr double max_gain = 1.5;
/// Per epoch. It keeps a short gap between two overloads from opening the window.
constexpr double overload_decay = 0.95;
/// Nodes react to delays by moving their maps, which hides the load until they are saturated. So a
/// large window's growth stays as slow as at a recent overload, up to this one.
constexpr double max_peak_overload = 0.6;
constexpr double peak_decay = 0.99;
constexpr double max_slow_start_overload = 0.25;
/// An unused window returns to its initial size by this factor per epoch.
constexpr double idle_decay = 0.97;

double compute_gain(double overload) {
  const double margin = std::max(1 - overload, 0.0);
  return max_gain * margin * margin;
}

}  // namespace

double RequestWindow::get_lasting_overload() const {
  auto sorted = samples_;
  std::ranges::sort(sorted);
  return sorted[sorted.size() / 2];
}

bool RequestWindow::is_in_slow_start() const {
  return is_open() && peak_overload_ < max_slow_start_overload;
}

std::size_t RequestWindow::get_size() const {
  return is_closed_ ? 0 : static_cast<std::size_t>(size_);
}

void RequestWindow::update_size(double overload, std::size_t decided_count, bool is_limiting) {
  samples_[sample_count_++ % samples_.size()] = overload;
  const double lasting_overload = get_lasting_overload();
  peak_overload_ =
      std::max(peak_overload_ * peak_decay, std::min(lasting_overload, max_peak_overload));
  is_closed_ = lasting_overload > 1;
  if (is_closed_) {
    size_ = std::max(size_ * shrink_factor, min_size);
    recent_overload_ = 1;
    return;
  }
  recent_overload_ *= overload_decay;
  const double gain = compute_gain(std::max({overload, lasting_overload, recent_overload_}));
  if (!is_limiting && size_ >= initial_size_) {
    size_ = std::max(size_ * idle_decay, initial_size_);
  } else if (!is_limiting || size_ < max_probing_size) {
    size_ *= std::exp2(std::min(gain, 1.0) * 0.6);
  } else {
    size_ += std::min(gain, compute_gain(peak_overload_)) * static_cast<double>(decided_count);
  }
}

}  // namespace skylease::terminal
