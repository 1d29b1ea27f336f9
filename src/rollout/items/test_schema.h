// Schemas, generations and writes from declarations such as "rating=int64".
#pragma once

#include <string>
#include <vector>

#include "rollout/items/kept_runs.h"
#include "search/filter/declaration.h"

namespace genpin {

inline pb::Attribute Declared(const std::string& text) { return ParseDeclarations({&text, 1}).value()[0]; }

// The names may be alike, as they could before 0.8.
inline Schema SchemaOf(const std::vector<std::string>& texts) {
  Schema schema;
  for (const std::string& text : texts) *schema.Add() = Declared(text);
  return schema;
}

inline KeptGeneration Having(KeptGeneration::Role role, const std::vector<std::string>& texts,
                             std::string_view run = "run") {
  KeptGeneration generation{.role = role};
  generation.index.set_training_run(run);
  *generation.index.mutable_attributes() = SchemaOf(texts);
  return generation;
}

// A write of one value for one item.
inline Attributes OneValue(const std::string& text, Value value) {
  ColumnBuilder column;
  column.Add({&value, 1});
  return {.schema = SchemaOf({text}), .columns = {std::move(column).Build()}};
}

// What a generation gets of that, by attribute.
inline std::vector<std::vector<Value>> ValuesUnder(const Schema& schema, const Attributes& logged) {
  std::vector<std::vector<Value>> values;
  values.reserve(schema.size());
  for (const Attributes served = logged.Under(schema, 1); const Column& column : served.columns)
    values.emplace_back(column[0].begin(), column[0].end());
  return values;
}

}  // namespace genpin
