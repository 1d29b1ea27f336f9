"""What ScaNN and Faiss spend on the search alone, at the recall that genpin promises."""
