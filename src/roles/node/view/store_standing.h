// What a node knows of whether its store is the cluster's. See rollout/record/store/identity.h.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "genpin/internal/control.pb.h"

namespace genpin {

// No I/O. Each of the first three returns whether it was news.
class StoreStanding {
 public:
  // Whether the store has each.
  using Tokens = std::map<std::string, bool>;

  bool HearFacts(const pb::StoreFacts& facts);
  // `stated` is whether the store itself lists it.
  bool HearAddress(std::string address, bool stated);
  bool HearTokens(Tokens found);

  // The record's. Nothing until etcd has been heard.
  const std::optional<pb::StoreFacts>& facts() const { return facts_; }
  bool IsStated(std::string_view address) const { return stated_ && address == address_; }
  bool stated() const { return stated_; }
  // By the record, or without one by the store. Any address is while it is unknown, or the record lists none.
  bool Listed() const;
  bool OnCopy() const { return !Listed() || LacksToken(); }
  pb::StoreReport Report() const;

 private:
  bool LacksToken() const;

  std::optional<pb::StoreFacts> facts_;
  std::string address_;
  bool stated_ = false;
  Tokens found_;
};

}  // namespace genpin
