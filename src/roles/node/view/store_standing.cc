#include "roles/node/view/store_standing.h"

#include <utility>

#include "rollout/record/store/identity.h"

namespace genpin {

bool StoreStanding::HearFacts(const pb::StoreFacts& facts) {
  if (facts_ && facts_->SerializeAsString() == facts.SerializeAsString()) return false;
  facts_ = facts;
  return true;
}

bool StoreStanding::HearAddress(std::string address, bool stated) {
  if (address == address_ && stated == stated_) return false;
  if (address != address_) found_.clear();
  address_ = std::move(address);
  stated_ = stated;
  return true;
}

bool StoreStanding::HearTokens(Tokens found) {
  std::swap(found_, found);
  return found_ != found;
}

bool StoreStanding::Listed() const {
  if (address_.empty()) return true;
  return facts_ ? facts_->addresses().empty() || Lists(*facts_, address_) : stated_;
}

// Until it has looked for a new one, it goes by the others.
bool StoreStanding::LacksToken() const {
  if (!facts_ || facts_->token().empty()) return false;
  const auto found = found_.find(facts_->token());
  if (found != found_.end()) return !found->second;
  return !found_.empty() && std::ranges::none_of(found_, &Tokens::value_type::second);
}

pb::StoreReport StoreStanding::Report() const {
  pb::StoreReport report;
  if (!facts_) return report;
  const auto found = found_.find(facts_->offered().empty() ? facts_->token() : facts_->offered());
  if (found == found_.end()) return report;
  report.set_token(found->first);
  report.set_found(found->second);
  report.set_listed(Listed());
  report.set_lacks_last(LacksToken());
  return report;
}

}  // namespace genpin
