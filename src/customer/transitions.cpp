#include "customer/transitions.hpp"

#include <algorithm>

#include "customer/decisions.hpp"
#include "customer/positions.hpp"
#include "customer/wire_terms.hpp"

namespace skylease::customer {

using wire::Customer;

void RowEditor::start_generation(Customer::Phase phase) {
  row_.set_generation(std::max(row_.generation() + 1, min_generation_));
  row_.set_phase(phase);
  row_.clear_has_queued_request();
  row_.clear_has_moved_since_generation();
}

void RowEditor::start_request() {
  if (!is_bound(row_)) row_.set_region(row_.tile_region());
  if (!is_admitted(row_)) {
    row_.clear_decision();
    row_.clear_has_moved();
  }
  start_generation(is_admitted(row_) ? Customer::CHANGING : Customer::REQUESTING);
  *row_.mutable_requested_terms() = row_.desired_terms();
}

void RowEditor::start_release() {
  start_generation(Customer::RELEASING);
  row_.set_release_generation(row_.generation());
  row_.clear_requested_terms();
  row_.clear_decision();
}

void RowEditor::move_terminal(const wire::TerminalPosition& position, TileId tile,
                              RegionId tile_region, Epoch epoch, bool crosses_edge) {
  const bool is_move = row_.has_position() && to_lat_lon(position) != to_lat_lon(row_.position());
  if (is_move && (is_admitted(row_) || has_request_in_flight(row_))) {
    row_.set_has_moved(true);
    row_.set_has_moved_since_generation(true);
    if (crosses_edge || to_index(tile) != row_.tile())
      row_.set_entry_epoch(std::max(row_.entry_epoch(), epoch));
  }
  *row_.mutable_position() = position;
  row_.set_tile(to_index(tile));
  row_.set_tile_region(to_index(tile_region));
}

void RowEditor::request_admission(const wire::TerminalTerms& terms) {
  if (row_.requests_admission() && awaits_decision(row_) &&
      are_terms_equal(terms, row_.desired_terms())) {
    row_.set_repeat_count(row_.repeat_count() + 1);
  }
  *row_.mutable_desired_terms() = terms;
  row_.set_requests_admission(true);
  row_.clear_change_refusal();
  if (has_request_in_flight(row_)) {
    row_.set_has_queued_request(row_.has_moved_since_generation() ||
                                !are_terms_equal(terms, row_.requested_terms()));
  } else if (row_.phase() == Customer::ADMITTED) {
    if (!are_terms_equal(terms, row_.decision().terms())) start_request();
  } else if (row_.phase() != Customer::RELEASING) {
    start_request();
  }
}

void RowEditor::release_admission() {
  row_.clear_requests_admission();
  row_.clear_change_refusal();
  if (row_.phase() != Customer::REFUSED && !is_admitted(row_) && !has_request_in_flight(row_))
    return;
  const bool needs_decision = is_bound(row_);
  start_release();
  if (!needs_decision) row_.set_phase(Customer::RELEASED);
}

void RowEditor::restate_request(std::optional<RegionId> holder) {
  if (holder) {
    row_.set_region(to_index(*holder));
    if (!is_bound(row_))
      row_.set_phase(row_.requests_admission() ? Customer::REQUESTING : Customer::RELEASING);
  }
  if (row_.phase() == Customer::RELEASING) return start_release();
  if (row_.requests_admission()) return start_request();
  start_release();
  row_.set_phase(Customer::RELEASED);
}

void RowEditor::apply_decision(const wire::Decision& decision) {
  if (!is_bound(row_)) return;
  const AnswerKind kind = get_kind(decision);
  if (kind == AnswerKind::redirected) return row_.set_region(decision.destination_region());
  if (row_.phase() == Customer::RELEASING) {
    // A history that `recover` has discarded can have used this number for a request.
    if (kind == AnswerKind::admitted) return start_release();
    row_.set_phase(Customer::RELEASED);
    if (row_.requests_admission()) start_request();
  } else if (kind == AnswerKind::admitted) {
    apply_admission(decision);
  } else if (kind == AnswerKind::refused) {
    apply_refusal(decision);
  } else {
    start_request();
  }
}

void RowEditor::apply_admission(const wire::Decision& decision) {
  const bool is_refused_change =
      decision.change_refusal() != 0 &&
      !are_terms_equal(decision.terms(), has_request_in_flight(row_) ? row_.requested_terms()
                                                                     : row_.decision().terms());
  row_.set_phase(Customer::ADMITTED);
  *row_.mutable_decision() = decision;
  row_.clear_requested_terms();
  if (is_refused_change && !row_.has_queued_request()) {
    *row_.mutable_desired_terms() = decision.terms();
    row_.set_change_refusal(decision.change_refusal());
  }
  row_.clear_has_queued_request();
  if (!are_terms_equal(row_.desired_terms(), decision.terms())) start_request();
}

void RowEditor::apply_refusal(const wire::Decision& decision) {
  // A ledger that has lost the user decides a change as a first request. The old terms may fit.
  if (row_.phase() == Customer::CHANGING &&
      !are_terms_equal(row_.requested_terms(), row_.decision().terms())) {
    if (!row_.has_queued_request()) {
      *row_.mutable_desired_terms() = row_.decision().terms();
      row_.set_change_refusal(decision.reason());
    }
    return start_request();
  }
  row_.set_phase(Customer::REFUSED);
  *row_.mutable_decision() = decision;
  row_.clear_requested_terms();
  if (row_.has_queued_request()) start_request();
}

}  // namespace skylease::customer
